# Formats that a later release can add to

**Status: current.**

## The problem

Messages and manifests were fixed sequences of numbers. Releases 0.1.0 and 0.2.0 each changed them, and each told a thousand independent archives to upgrade on one day.
A member of the other release looked like one that was switched off.

A head's signature also did not name its alliance. Where one key served two alliances, a member of both could relay the other's head, and so hide the archive.

## Options

| Option | For | Against |
| --- | --- | --- |
| Protocol Buffers | Known, with a kept library | Every unknown field is skipped. Skipping a search's condition gives a wrong answer, so we would need our own list of required fields as well. Signed bytes are not canonical |
| A version for each message, with an encoder for each | Simple | The sender must know each receiver's version, and a relayed head has a thousand receivers |
| **Tagged fields, with one bit of the tag for "required"** | The reader decides, with no negotiation. Relays pass on bytes that they cannot read | An encoder of our own (`wire/fields.go`), which is fuzzed |

We built only the last. The rule that makes it safe is the first invariant: what a reader does not understand may match.
An unknown optional part narrows nothing, an unknown required part makes the archive match anything, and an unknown condition is answered `unsupported`.
The link still has a version, as a range, for a change that cannot be skipped.

## How we know

`.ci/upgrade` builds a later release by patching in new fields and parts, and runs it beside this one through a rolling upgrade.
The first real use came the same day: the census of properties is an optional part, and a filter is a required field of an ask.

## Cost

We did not time the tags by themselves. A pushed version in the allocation test grew from under 400 bytes to under 800, mostly from the names of tiers.
