"""All certificates end within 15 s of each other. The open connections must go on, and bear the crash of one node.

In the control all end in the same second. Needs openssl and faketime.
"""
from harness.certificates import crash_after_ends
from harness.trial import run

run(lambda: crash_after_ends(apart=15, wait=45))
