"""The rules by which an archive with shelves answers as one without, and loses no file."""
from fault import Fault, Tests

TESTS = (Tests("storage/shelf/server"), Tests("storage/shelf/shelver"))
SKETCH = (Tests("storage/index", "TestASketch"),)
VAULT = (Tests("replication/backup", "Vault|TestKeep"),)


def rule(name: str, file: str, old: str, new: str) -> Fault:
    return Fault(name, f"storage/{file}.go", old, new)


FAULTS = [
    rule("A shelf trusts the count of a version alone", "shelf/server/versions", "return v.known.Sum-layout.SumOf(v.known.Docs[p.Deleted:]) == p.Sum", "return true"),
    rule("A shelf searches its newest version", "shelf/server/versions", "return b.With(v.known.Docs[b.Len():p.Deleted]...), true", "return b.With(v.known.Docs[b.Len():]...), true"),
    rule("A drop ignores the stamp", "shelf/server/files", " || f.stamp != stamp", ""),
    rule("A drop ignores readers", "shelf/server/files", " || s.cfg.Host.Now() < f.heldUntil", ""),
    rule("A shelf obeys an earlier leader", "shelf/server/server", "if epoch < s.orders.Epoch {", "if false {"),
    rule("Files go before their entry is below the floor", "shelf/shelver/forget", "return floor >= seq", "return floor >= seq || true"),
    rule("A stray file goes at once", "shelf/shelver/forget", "p.now-since >= strayTime", "true"),
    rule("A hand-over forgets late deletes", "shelf/shelver/handover", "Deleted: late[i]}", "Deleted: late[i][:0]}"),
    rule("A merge forgets late deletes", "shelf/shelver/merge", "c.Added[i].Deleted = late[i]", "c.Added[i].Deleted = nil"),
    rule("A fence leaves the buffer open", "store/shelved", "\t\ts.current.freezeBuffer(next)\n", ""),
    rule("A merge crosses the fence", "store/policy", " && !snap.fenced(i)", ""),
    rule("A write does not seek what was shelved since", "store/shelvedids", "if t == b.shelved.seen {", "if b.shelved.seen != nil {"),
    rule("A replay kills shelved docs twice", "store/shelved", "e.Seq > s.catalogued && ", ""),
    rule("A purge passes over a shelf that is down", "shelf/shelver/purge", "\t\t\tswept = false\n", ""),
    rule("An unpurged head lends its phrase book", "shelf/shelver/handover", "uploads, nil,", "uploads, leaving.Parts[0].Source.(*index.Segment),"),
    rule("Earlier settings are logged over later ones", "shelf/shelver/settings", "if s.Edition < logged.Edition {", "if false {"),
    rule("A mirror that is alone replaces no copy", "shelf/shelver/shelver", "; p.needsLeader() {", "; false {"),
    rule("A load is adopted beside other records", "shelf/shelver/handover", "if own > 0 || t.Records > 0 && t.Load.Name != layout.LoadOf(load) {", "if false {"),
    rule("A fold passes over the segments of a shelf that failed", "shelf/summaries", "r.left = append(r.left, b.segments[b.covered:]...); b.err == nil", "b.err == nil"),
    rule("A fold holds no files", "shelf/summaries", "\tdefer Hold(c.host, t.Shelves, r.names(r.left))()\n", ""),
    rule("A cut takes slices of time", "shelf/shelver/merge", "if others >= 2 {", "if others >= 0 {"),
    Fault("A sketch lists a zone without all its docs", "storage/index/sketcher.go", "z.listed && n < len(z.docs)", "z.listed && n < 1", SKETCH),
    Fault("A sketch needs every word of a choice", "storage/index/sketch.go", "return slices.ContainsFunc(q.Kids, func(kid *query.Query) bool { return k.mayMeet(kid, zone) })", "return k.mayMeetAll(q.Kids, zone)", SKETCH),
    Fault("A sketch gives the times of one zone", "storage/index/sketch.go", "\t\t\t\tsorts = sorts.Union(z.sorts)\n", "", SKETCH),
    Fault("A shelf trusts damaged byproducts", "storage/shelf/server/byproducts.go", " && slices.Equal(data[end:], byproductSum(name, data[:end]))", " && slices.Equal(data, data)", TESTS[:1]),
    Fault("Byproducts outlive their segment", "storage/shelf/server/files.go", "err := removeByproducts(s.cfg.Data, f.digest);", "err := error(nil);", TESTS[:1]),
    Fault("Byproducts outlive a segment that vanished", "storage/shelf/server/files.go", "starting || vanished)", "starting || vanished && false)", TESTS[:1]),
    Fault("A vault's damage goes unseen", "replication/backup/pool.go", "err == nil, isDamage(err)", "true, isDamage(err)", VAULT),
    Fault("Two commands change a vault", "replication/backup/lock.go", "return time.Since(h.Renewed) < lockTime && ", "return time.Since(h.Renewed) < -lockTime && ", VAULT),
]
