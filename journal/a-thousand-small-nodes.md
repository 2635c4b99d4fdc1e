# A thousand small nodes

The brief names 1,000 small machines, often many nodes to each. 0.6.0 carried 1 x on 1,000 nodes of 512m at a p99 of 390 ms, on 83 cores. The aim is 100 ms on 25 cores with ten minutes stored, and then 3 x at 200 ms.

## Questions for separate machines, written before the runs

One machine has memory for a tenth of the nodes, and each cause was found there. The smallest cluster is 25 machines of eight cores with 40 nodes each, and one more for the load.

1. From a cold start, with ten minutes of 1 x stored: what are the p99 and the cores, and are the answers exact?
2. What does a node that holds nothing take then, and where does the time of the busiest go?
3. Is 3 x carried at 200 ms? Do the nodes come back to 1 x afterwards?
4. How often does the lead change?
5. What does a copy of a reading take on disk?
6. Is a query prompt if it may come to any of the 1,000, most of which have had none for a while?
7. How does 0.6.0 do on the same machines?
8. Are the answers exact after a machine has lost power, and another was cut off?
