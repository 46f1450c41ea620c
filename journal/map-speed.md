# Where the map page's time goes

**Status: current.**

The page had not been timed since it gained the density and the timeline. The guess was that these made it wait for the nodes: each search is now three
requests, and each counts every match. That was wrong. With 4 million records in 20 nodes the requests took 20 to 70 ms, and the browser's main thread 350 to 730.
`internal/node/web/ui/test/speed.js` times it, and gives each run another end date so that no node has its counts cached.

## The worst gap

A search of a bay showed its list after 130 ms and its density after 550. A profile showed two causes.

1. **The fine coastline.** The first zoom to a bay fetched the atlas's TopoJSON, which has one array for each vertex. Parsing it, copying it into GeoJSON and collecting
   the garbage held the thread for about a third of a second, just when the density should have been asked for.
   The build now does the conversion, and writes each ring as one flat list of small integers. The page reads those into typed arrays.
2. **A wait meant for panning.** The density was asked for only after the map had rested for 150 ms, also when the page had moved it itself. A new search now asks as soon as it is framed.

Both programs served one cluster of 4 million records, and were timed at the same moment. Medians of 9 in ms, on a busy machine:

| | list, before | after | all, before | after | page's CPU, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 25 records in a bay | 129 | 140 | 547 | 283 | 473 | 354 |
| a first visit to it | 391 | 365 | 793 | 518 | 727 | 557 |
| 25 records with a common word | 265 | 292 | 393 | 360 | 390 | 352 |
| 25 records of all | 254 | 152 | 378 | 345 | 357 | 348 |
| 1,000 records with a common word | 528 | 566 | 633 | 640 | 647 | 648 |

The two changes were not timed apart. The rows without an area load no fine coastline, so they show the second alone: about 30 ms, since the thread was busy for most of the wait anyway.
The list's figure jumps by 100 ms, as it is painted before or after the map is framed. Screenshots of a bay and of the world were the same to the byte, and the coastlines are 11% smaller.

A binary file would parse faster still, but flat JSON needs no change in the server and no new format.

## The list first

Without an area, the list was often painted only after the map had been moved to the matches and drawn anew, and a page of 1,000 built every row first.
Now the first 50 rows are painted, and then the rest are built and the map is moved. In a second run of the same kind, against the page above:

| | list, before | after | all, before | after |
| --- | --- | --- | --- | --- |
| 25 records with a common word | 248 | 172 | 357 | 399 |
| 25 records of all | 277 | 148 | 363 | 350 |
| 1,000 records with a common word | 516 | 407 | 591 | 620 |

That is a trade: the list comes about 100 ms sooner, and the density up to 40 ms later. The list is what a reader looks at first. Most of what is left is Chromium drawing canvases without a GPU.

## All the times

Milliseconds from a change of address until the list is painted, and until the timeline and the density are too. Each is the median of 9 searches that no node had seen,
in headless Chromium without a GPU, on a shared 32-core machine at a load average of about 25. The worst of the 9 took up to 2.9 times as long.

| | 4 nodes, 10,000 records: list | all | 20 nodes, 4 million records: list | all |
| --- | --- | --- | --- | --- |
| 25 records in Chesapeake Bay | 148 | 304 | 160 | 304 |
| 25 records with a common word | 156 | 210 | 172 | 399 |
| their next page | 76 | 76 | 66 | 66 |
| 25 records of all | 132 | 313 | 148 | 350 |
| 1,000 records with a common word | 397 | 570 | 407 | 620 |
| the network | 173 | 173 | 176 | 176 |
| a first visit to the bay | 411 | 573 | 461 | 599 |
