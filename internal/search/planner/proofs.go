package planner

import "tidewater/internal/summary/manifest"

// This file has all that the planner knows of the format of claims and proofs.

// claimBytes is the size of a claim. A proof has about proofBytes, or placedProofBytes in a search with an area.
const claimBytes, proofBytes, placedProofBytes = 64, 700, 1800

func (t *target) claim(key int) manifest.Claim {
	return manifest.Claim{Manifest: t.manifest, Judgement: &t.judgement, Key: key}
}

// groupOf returns the group of keepers that can prove what a target has of a key.
func (p *prober) groupOf(t *target, key int) int {
	return p.pruner.Keepers(t.manifest, key, len(p.groups.members))
}

// encode sets the payload of an inquiry's probes.
func (p *prober) encode(q *inquiry) {
	q.payload = p.pruner.AppendRequest(q.payload[:0], q.claims, manifest.NoFloor)
}

// check adds what a keeper's reply proves to the judgements of an inquiry's targets.
func (p *prober) check(q *inquiry, reply []byte) error { return p.pruner.Check(q.claims, reply) }
