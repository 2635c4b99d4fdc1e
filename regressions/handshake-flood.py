"""Clients with no token must not keep out one that has a token, or a probe, by opening TLS connections from another address."""
from harness.handshakes import trial
from harness.trial import run

if __name__ == "__main__":
    run(lambda: trial(addresses=1))
