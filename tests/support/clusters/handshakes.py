"""TLS handshakes in memory."""

import ssl

# Nothing here opens a socket.
HOSTS = ["ctl1.example.com", "https://10.0.0.2:9000/", "fd00::3"]


def handshake(client: ssl.SSLContext, server: ssl.SSLContext, host: str | None = None) -> dict:
    """In memory. Returns the server's certificate."""
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    ends = [client.wrap_bio(down, up, server_hostname=host), server.wrap_bio(up, down, server_side=True)]
    for end in ends * 3:
        try:
            end.do_handshake()
        except ssl.SSLWantReadError:
            continue
    return ends[0].getpeercert()
