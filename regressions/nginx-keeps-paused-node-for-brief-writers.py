"""Behind deploy/nginx.conf, a paused node must not fail a third of the writes of clients that wait 5 s.

Nobody queries. In the control they wait 15 s. Needs nginx.
"""
from harness.proxy import brief_clients
from harness.trial import run

run(lambda: brief_clients(queries=False))
