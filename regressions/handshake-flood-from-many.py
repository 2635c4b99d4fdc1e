"""Nor must they if they have 200 addresses."""
from harness.handshakes import trial
from harness.trial import run

if __name__ == "__main__":
    run(lambda: trial(addresses=200))
