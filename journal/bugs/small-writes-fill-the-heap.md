# Small writes over many datasets filled the heap

**Found by** a review of the design.

**How it showed.** With one-row writes to 1,000 datasets, the live heap grew by 92 bytes a write, until a `512m` node exited.

**Cause.** A writer keeps a debt for each batch until the tiles have applied it, and asks them only once half of the flow's credit is spent. A light flow so kept thousands. Idle flows were dropped only when a new one came.

**Fix.** While nobody asks, debts that have been committed for a second are joined into one. Idle flows are dropped each second while any batch comes. Asking the tiles on a timer would also do, but costs messages for every dataset.

**Test.** `FlowQueueTest`.
