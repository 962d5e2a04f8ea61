"""An HTTP proxy that records requests to an S3 server and injects faults."""

import contextlib
import http.client
import http.server
import os
import threading


class FaultyProxy(http.server.BaseHTTPRequestHandler):
    """Forwards requests to the test's S3 server, with the faults that `server` selects."""

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append(self)
        if reply := self.server.override_reply(self):
            status, headers, *reply_body = reply
            self.send_response_only(status)
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()
            return self.wfile.write(b"".join(reply_body))
        connection = http.client.HTTPConnection(self.server.upstream)
        connection.request(self.command, self.path, body, dict(self.headers))
        reply = connection.getresponse()
        self.server.before_reply(self)
        if self.command == "PUT" and self.server.lost_reply_count:
            self.server.lost_reply_count -= 1
            return self.send_error(503)
        is_ignored = reply.status == 412 and self.server.ignores_conditions
        self.send_response_only(200 if is_ignored else reply.status)
        for name, value in ({"ETag": '"0"'} | dict(reply.headers)).items():
            self.send_header(name, value)
        self.end_headers()
        return self.server.send_body(self, reply.read())

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815


@contextlib.contextmanager
def run_faulty_proxy(monkeypatch):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), FaultyProxy) as server:
        server.upstream = os.environ["AWS_ENDPOINT_URL"].removeprefix("http://")
        server.lost_reply_count, server.ignores_conditions = 0, False
        server.requests, server.override_reply = [], lambda _request: None
        server.send_body = lambda request, body: request.wfile.write(body)
        server.before_reply = lambda _request: None
        server.socket.listen(1024)
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield server
        finally:
            server.shutdown()
