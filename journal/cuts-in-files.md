# Cuts and tags in the files

## The problem

A nightly backup must take every reading that was first stored after its last cut, whatever the reading's time. When 1% was added it may take 3%, also after a drain or a regrouping.
Files knew nothing of cuts. The backup is not built yet, but its files are being written now, so the format had to be settled.

## Options

Only the last was built. The others were weighed on paper.

| option | verdict |
| --- | --- |
| One last cut for each file, and a merge takes the latest | This was the plan. It never misses a row. But one late row in a regrouping makes the whole hour new, and a hand-over mixes all of a tile's files |
| The same, and a merge only if the tile has as many newer rows | It meets the bound. A storm's 19 million rows in a tile could then not be sorted until as many more had come, which takes ten minutes |
| Steps of a time and a cut | Exact for rows in order of time, so slabs have this. One row that is 50 minutes late spoils it for a segment |
| Each row's exact cut | About 10 bits a row |
| Cuts rounded by their age | It never compounds, but it counts cuts and not rows. A load of ten cuts and the 1% after it fall together |
| **Layers by rows** | Chosen |

A segment's **layer** is at most half as large as the later ones together, or 1/200 of the segment. So there are under 32, and the layers after any cut have at most 1.5 times the rows that came after it.
Merges of runs whose cuts interleave can apply that factor again, which is why it is 1.5 and not 2. No proof bounds how often. `CutsAndTagsTest` finds under 3 after merges, a regrouping and two hand-overs.
The merge policy need know nothing of cuts.

A leaf stores its layers as stretches. In Kestrel's order they are long. By arithmetic, rows in no order take about 5 bits each; the storm's segments have 9.2 bytes a row in all.

A slab's rows count as new until their bin has closed, so an increment also takes 3 to 16 s of the feed. That is under 1% once a dataset has half an hour.
The head's file has one cut, so a restart makes its rows as new as its checkpoint.

## Tags

A batch has 16 bits for each row, or an empty array. A leaf has a block of planes after its sensors, as wide as the segment's widest tag, or no block.
A width for each leaf would save little, since headings vary everywhere, and the cell's word has no room for it. The first stored tags win. `RowsCodec` does not carry tags yet, so a hand-over between nodes would drop them.

## What went wrong

- An old manifest gains its last cuts when it is read, and the scrubber compared the file's bytes with that manifest written again. So for an hour no folder of 0.4.1 opened. The new test opened an old manifest but did not scrub it, and `OldFoldersIT` had not been run.
- One fault of the simulation still decoded a hand-over's pages in their old form.
