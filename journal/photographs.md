# Photographs

**Status: current.**

**The problem.** No caption showed its picture, and an office behind NAT had nowhere to serve one. The target was 10,000 photographs in five minutes on four cores, which is 120 ms of a core for each.

## Where a thumbnail lives

It is a `data:` address in the record's body. So nothing that hides, deletes or copies a record had to change, and a node of 0.5.0 stores it and serves it inline.

| question | chosen | why not the other |
| --- | --- | --- |
| Which `data:` addresses are replaced | Only those with the parameter `tidewater=thumbnail` | One that a client wrote under 0.5.0 must come back as it was written |
| Its address | `/collections/A/thumbnails/ID` | `items/ID/thumbnail` already reads the record `ID/thumbnail` |
| Asking owners to leave it out | An optional field of the page | A field of the planner's request would be an error at a mirror of 0.5.0. The page also reaches shelves |
| Where they leave it out | Where bodies are counted against a reply's bytes | A piece that stops short of its bytes counts as a faulty reply |
| Asking for it | A `Prefer` header | `export` and `forward` would get a 400 for a parameter at 0.5.0 |
| A record that is written back with the address | It keeps the stored picture | Reading, editing and writing would lose the picture unseen |

A page of 1,000 photographs from another node is 0.9 MB and took 176 to 366 ms. With the pictures it is 26 MB and took 431 to 607 ms. One thumbnail took under 2 ms. 10,000 take 169 MB of disk.
The owner still reads each picture to leave it out, and `/changes` carries them between members. Keeping large values apart in a segment would end the first.

## Decoding

| way | a file of 12 megapixels and 6.6 MB |
| --- | --- |
| `image/jpeg` | 311 to 336 ms, which is 13 minutes for the target |
| The thumbnail in the EXIF | Not tried. It is small, and after an edit it may show what was cropped away |
| A library that decodes at a scale | `gen2brain/jpegn` was not to be had |
| Only the mean of each block (kept) | 80 to 82 ms |

Our reader takes baseline files of 1,920 pixels or more, and leaves the rest to `image/jpeg`. So large progressive files miss the target.
Of the baseline files among the samples of `bep/imagemeta`, which reads the tags, it accepts the same 57 as `image/jpeg`. In 56, 99% of its blocks are within 6 levels of that one's means, and in the other 98%.

10,000 files of about 6 MB took **269 s on three cores**, which three nodes shared: 780 s of CPU, and 683 MB. It was 306 s before the reader took four bytes at a time. Each is one run.
The files were hard links to twelve, tiled from three real photographs, so no disk was read. 60 GB in five minutes would need 200 MB/s.

A folder with a picture of 400 megapixels, nine progressive ones of 26, one of 81 and a file of 5 GiB peaked at 895 MB. The last two were bad rows.

**What failed.** A file whose second half was zeros, as after a copy that was cut short, passed for sound: zeros are valid codes. The reader now wants the file's end marker.
