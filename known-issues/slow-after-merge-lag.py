"""Answers must be within 200 ms 3 s after folding goes on, when it was 12 million rows behind. It needs 20 quiet cores."""
from harness.backlog import full_backlog
from harness.tools import verdict
from harness.trial import run

run(lambda: verdict([full_backlog().noted_over(3, r"after ([\d.]+) s")]))
