"""Faults by which a client escapes its share, an export loses or repeats records, or a source that was cut passes for whole."""
from fault import Fault, Tests

TESTS = (Tests("files/exporter"), Tests("files/remote"), Tests("node/api", "Share|ToldApart"))

FAULTS = [
    Fault("Anybody is believed as a proxy", "node/api/shares.go", " && s.isProxy(r, address)", ""),
    Fault("Two stretches share a rank", "files/exporter/stretch.go", "at.Rank <= s.Floor", "at.Rank < s.Floor"),
    Fault("An archive is in two lanes", "files/exporter/fetch.go", "f.Search.Exclude, f.plan.Apart", "f.Search.Exclude"),
    Fault("A damaged page is resumed from", "files/exporter/spool.go", "xxh3.Hash(f.whole[8:]) != binary.LittleEndian.Uint64(f.whole)", "false"),
    Fault("Any reply ends the pages", "files/remote/web.go", "case start > 0:", "case false:"),
    Fault("A command that fails is whole", "files/remote/remote.go", "err = cmd.Wait()", "_ = cmd.Wait()"),
]
