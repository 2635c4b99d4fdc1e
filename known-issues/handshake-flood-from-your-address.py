"""Nor must they if they share its address."""
from harness.handshakes import trial
from harness.trial import run

if __name__ == "__main__":
    run(lambda: trial(addresses=0))
