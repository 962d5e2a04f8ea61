# MinIO and create-if-absent

## Problem

Every commit is a PUT with `If-None-Match: *`. MinIO accepts such a PUT if its read of the existing
object has no quorum (https://github.com/minio/minio/issues/21603), so two receivers can both commit the
same sequence number. The start-up test passes on a healthy cluster. We did not reproduce the defect.

## Options

| Option | Objection |
|---|---|
| HEAD before or after the PUT | Both writers can pass: A writes and reads back, and then B does. |
| A lock protocol on plain PUT and LIST | Needs consistent reads exactly when the server lacks them, and timeouts for dead holders. |
| A minimum version | The S3 API does not report one. |
| Refuse every MinIO | Also refuses the only server that the tests can run. |
| Refuse MinIO with a write quorum above 1 | Chosen. |

`/minio/health/cluster` needs no credentials, and reports `X-Minio-Write-Quorum`: 1 on the tests'
one-drive server (RELEASE.2025-01-20). The refusal is tested through a proxy that reports 3. Readers are
not refused. A one-drive server is still exposed if its drive fails the read and then accepts the write.
