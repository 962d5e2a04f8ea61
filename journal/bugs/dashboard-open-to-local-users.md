# The dashboard showed file names to every user of its host

A documented limit, listed by a model that checked the promises.

## Cause

Every local user can connect to a loopback port.

## Fix

On a loopback address, the dashboard finds the owner of the peer's socket in `/proc/net/tcp` and `tcp6`. It answers root, its own user
and each `--allow-user`, which keeps the documented tunnel and proxy usable. A closed socket can be listed with UID 0, so only one with an
inode counts.

| Option | Why not |
|---|---|
| A token in the URL | It breaks the proxy and every bookmark at each restart. |
| Mutual TLS | It puts a site's key into browsers. |
| The status without names for other users | Names are also in the text of alerts and errors, so each new message could disclose one. |

## Cost and limit

Each request reads the host's table of sockets. A tunnel or proxy of another user needs `--allow-user`. Any other address needs
`FIDSYNC_DASHBOARD_PASSWORD`, which requests send by HTTP Basic authentication. Unlike a generated token, it survives a restart, and a proxy can add it.

## Tests

`tests/monitoring/test_dashboard_access.py`
