# A progressive JPEG with restart markers is called damaged

**Found** in [a trial](../trial-of-pictures-and-followers.md). **Open.**

**It shows** as a bad row for the output of `cjpeg -progressive -restart 1`: "the picture is damaged: invalid JPEG format: missing 0xff00 sequence". A sync keeps its record.

**Cause.** Progressive files go to `image/jpeg`, which refuses that one. The same picture is read with either option alone.

**Fix.** None. It needs another decoder.
