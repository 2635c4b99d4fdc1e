# Thousands of queries in one instant are slow

**Open. No fix has been tried.**

**Found by** the `dashboards` drill on 0.5.0, in which 3,000 queries took up to 1.3 s. They queue for the cores.

**Test.** The script, which needs a quiet machine and has not been run yet.
