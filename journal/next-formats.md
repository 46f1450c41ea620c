# The four new formats, and where they meet

**Status: superseded** by [tiers](tiers.md), [heads](heads.md), [segment-5](segment-5.md), [link-format](link-format.md) and [register](register.md). This is the agreement as it was made, and those say what was built.

Four redesigns change what members store and send. Each change of a format costs every archive a migration, so each part gets one new format, designed before any of it is built.

| Part | Specification | Rests on | Serves |
| --- | --- | --- | --- |
| `manifest`, `keeper`, `gossip` | [manifest-format](manifest-format.md) | A prototype, measured | Cheap versions, small proofs, tighter bounds |
| `index`, `store` | [segment-format](segment-format.md) | A prototype of the segment, measured. The catalogue and the log are on paper | Large archives, shelves, hidden records, changes |
| `link`, `peer`, `planner` | [link-format](link-format.md) | Paper, and a model of the planner | Pacing, retries, relays |
| `witness`, `mirror`, `core` | [register](register.md) | A model checker | Take-over |

Each part has one owner, whichever feature asks for a change. A builder who finds a format wrong changes its specification first, and this page if another part depends on it.

## Where they meet

| Question | Agreed |
| --- | --- |
| Who defines an entry of the log? | The register has its envelope and the marks, and the store its body. The register's step 2 and the segment's step 4 are one piece of work, and the store's owner does it |
| What names a position in an archive's history? | The catalogue's runs: epoch, process and first sequence. Tokens, cursors of changes and the publisher's checkpoint all use them, so that step comes before the manifest's step 2 |
| Where do a summary's keys come from? | From the publisher's own runs, and otherwise from postings. Segment 5 stores none. Deriving today's keys from postings lands first, so that neither format waits for the other |
| Where does the register's Position go? | In the long, Ed25519 form of a head, which addenda use. Until that exists it is an optional field of today's head |
| What does a second machine hold? | The view, and all slices of its own archive's tiers. It keeps nobody else's, and witnesses for nobody |
| When does an embargo lapse? | By an entry of the log, which is widened for [just afterwards](hidden.md). If the archive cannot write, its manifest stops ruling out at `until`, and a minute later it answers as missing to readers who could see the record. It never hides such a record in a complete answer |
| Who sees `members` records in a summary? | They have an outline of their own in a segment, and parts of their own in a manifest. `own` records are in no manifest |
| How is support announced? | What a machine can do is in the link's greeting: retries, circuits, the register and packed outlines. An ask says whether its reply may be compressed. What the whole alliance must read is in the manifest. The segment's format is told on the mirror's link |
| May one request have several replies? | Proofs come as datagrams that each stand alone, so a probe's reply is several letters under one number. The link's `again` then names letters, and the planner may use any subset |
| Does the roster change? | No. Release 0.3.0 refuses a new step, and would be cut off from all later ones |

## Prices that we accept

- **During an upgrade, members of the two releases do not rule each other out by words.** So searches ask more, and a search for a word is incomplete while a member of the other release is down.
  Keeping both kinds of tier would take about 2,500 lines and twice the folds. The upgrade step must say so.
- **No downgrade** once a member holds a register's record, or a segment of format 5.
- **A take-over needs five of six witnesses.** That lets the node keep today's quorums, and so today's availability in small alliances.

## What must still be shown

- Kept filters at 60 billion records are [extrapolated](tiers.md#what-a-keeper-holds-at-60-billion) to 1.2 to 2.0 GiB, where 2 are allowed.
- 128 groups of keepers meet the target for gossip, and 64 leave more keepers near. The format allows either, so choose on the simulated network.
- Counts on [segment 5](segment-5.md) cost 0.7 of those of 0.3.0 at 13 million, where the target is half.
- The register's model leaves out time, rosters and its rules of progress. Each rule needs a planted removal in the real code as it lands.
