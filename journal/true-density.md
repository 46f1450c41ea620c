# Fifty archives at their true density

**Status: current.**

## The question, written before the run

What do a load and an ask cost on two-core machines whose files are twice their memory, now that pages have a cache of their own and there is one builder?
One machine cannot say. Its disk holds a sixth of these 3 billion records, and its packets pass through no tunnel, while two thirds of these machines' busy time was the kernel's, for causes that nobody has split.
The layout is the one on which the targets were set: 50 archives on 36 servers of 2 cores and 8 GiB, with one copy on shelves of 30 million. With two drivers, 40 minutes take about 55 core-hours.
