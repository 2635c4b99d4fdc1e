# Tiles are redrawn a layer at a time

Since 0.6.0, [single tiles are divided and joined](tiles-follow-the-load.md) instead.

## The problem

The tiling must follow the traffic, finer and coarser, close tiles by size, and cope with history that is
loaded at full speed.

## Options

| option | verdict |
| --- | --- |
| Split and merge single tiles | Not built. Merging needs neighbours with equal time ranges, so coarsening becomes a second mechanism with its own races |
| Redraw the whole busiest layer from a sample, from a time T on | Chosen. One mechanism splits, coarsens and closes |

A redraw moves only the rows at or after T. For a feed in time order T is put just ahead of it, so almost
none move. For rows in no order T is their median, which halves the layer. A small first layer is replaced
whole, which leaves a good tiling behind for any later backfill.

The price is that a query meets one more layer for each redraw inside its window, and that all tiles of a
dataset start afresh when only one was hot. Redraws are therefore at least 10 s apart, and need the
heaviest tile to carry 1.9 times its share and the new drawing to be 1.4 times better.

## What went wrong

The first version coarsened a layer as soon as it had four times the tiles that the present rate needed.
In the first full-size run the cluster was overloaded, so the acknowledged rate fell, and it went from 12
tiles to 2, 6, 12 and 2 again within three minutes, each time with a hand-over on top of the overload. A
layer must now have been too fine for a minute.

## Slices stay local where they can

On three nodes, every node holds every chunk and every tile. Pushing slices would send each row a second
time to nodes that have it already. So each replica of a stream slices for its own tiles, and only the
holders outside the stream get pushes. Three nodes exchange no slices at all.
