# A path that dropped long datagrams was used for them again and again

**Found by** the independent tester of links (links-4, links-9).

**How it showed.** Every longer page got a 503 while short ones came: through a relay on a line with an MTU of 1,280, and on a route that silently dropped packets of over 1,300 bytes.

**Cause.** Any datagram proved a path for every size. The size came from one reading of TCP's, or from a constant on a relayed link.

**Fix.** When all of a long body is lost, its sender pads a ping to each of four sizes, and cuts pieces for the longest that is answered. A narrowed path is surveyed again after 30 s.
A distant asker has no time for a try that would show the loss, so it says when it has given up. Relayed pieces are cut for 1,200 bytes.

**Cost.** The first long reply after a path narrows may still be late. A survey takes about 4.5 KB, and all of them at most 2% of the uplink. Relayed replies take 14% more datagrams.
A path that drops datagrams of 512 bytes and passes shorter ones is not handled.

**Tests.** `width_test.go` in package `link`.

**What failed.** At first a reply that the pacer had dropped caused a survey too, which cost a full line one answer in forty.
