# Outages that stay (open)

**Found by** measurements and by the independent testers. None loses a record or gives a wrong answer. The README names each one's test. No cure below was built, unless it says so.

| Limit | Why it stays |
| --- | --- |
| A full node cannot answer once its mirror stops | It lacks acknowledged writes. Only refusing those would avoid that, which was [the bug before](unfit-node-kept-the-lead.md) |
| Deletes free nothing at such a node | They follow records that it cannot store. To drop segments out of the log's order needs a new stored state |
| A slow clock, where there are two machines | The other reads the same as if its own were fast. To show the record may leak it, and to leave it out may be wrong |
| Two heads of one version are only counted (K151) | No message carries the proof, so that is a change of protocol |
| Two members that flood raise the price for all (K151) | They look like two busy planners. A price for each member [was tried](long-asks-starved.md), and writes then no longer gave way |
| A fold that fails begins again (K159) | Its progress would have to be stored. The stall of 7 s at 3 billion records has [a cure](../shelves-at-size.md) that only 65 machines can test |
| A few writes a second fill 0.25 Mbit/s, and spoil searches from orbit (K160, K162) | Each is sent seven times. Fewer copies are a change of protocol. Handing over to the mirror [was tried](bulk-between-thin-lines.md) for bulks, and in K160 the mirror is down |
| A host near its network's capacity stays jammed (K161) | It needs fewer packets for each ask; see [jams](../jams.md) |
| Round trips of several seconds keep no link (K163) | A reply counts toward a quorum for 3 s, and safety rests on that. With longer limits on dials, such a member would have links and still no lease |
| A down archive spoils pages by relevance (K164) | Its totals are part of every weight. Witnesses would have to hold them, which is a change of protocol |
| A write in doubt when a site is cut off (K174) | It needs [another message](../lost-site.md#what-remains-a-write-in-doubt) for each write |
| A merge repeats a reset (K185) | It needs [a new kind of step](waits-that-only-an-operator-can-end.md) |
| A node with too little CPU, or one that halts, is late (K191 to K193) | A process that does not run cannot reply. Cheaper refusals are a matter of speed |
| A halting planner gives up early (K197) | That is what keeps it from being late more often |
| A short stall refuses broad searches (K196) | [Three cures failed](a-burst-is-priced.md): it looks like the start of an overload |
| Refusals after a restart of 1,000 (K199) | The suspected cause is gone. To measure it again takes 30 cores, and no test shows it |
| Seconds are lost behind NAT (K202) | A member would have to be told of a lost relay or a restart, or keep a second circuit |
| An admission refuses searches (K203) | Nothing [proves to those planners](../invitations.md) that the newcomer is empty |
| A take-over after a purge has the archive asked for every word (K205) | The other machine's filters may tell of purged records. Answers stay complete, so this is a matter of speed |
| A node with no TCP leads for 6 s more (K210) | Its witnesses hear it, and only TCP's timeout tells that from a slow line |
| Bulks that a thin node forwards through a relay can get a 503 (K222) | A mirror that was cut off from its node forwarded bulks of 0.7 MB that way. All nine passed at 0.4 to 7 Mbit/s. At 0.25 the link was lost in three of six, which was not traced. `bulk-through-a-relay` shows it |
