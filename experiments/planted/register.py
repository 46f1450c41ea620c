"""The rules of the register, each switched off. The numbers are those of journal/register.md."""
from fault import Fault, Tests

TESTS = (Tests("membership/register"),)


def rule(name: str, file: str, old: str, new: str) -> Fault:
    return Fault(name, f"membership/register/{file}.go", old, new)


FAULTS = [
    rule("1: The second machine claims like the first", "quorum", "case !first && why <= toAppend:", "case !first && why == toAppend:"),
    rule("1: The second machine appends like the first", "quorum", "\tswitch {\n\tcase !first &&", "\tswitch {\n\tcase why == toAppend:\n\t\treturn write, true\n\tcase !first &&"),
    rule("1: The second machine counts abstainers", "quorum", "return read, true", "return read, false"),
    rule("1: A reply counts for ever", "round", "return by.fresh(now) &&", "return by.exists() &&"),
    rule("2: A witness promises an epoch twice", "ward", "m.Claim.Epoch > w.promised(): // rule 2", "m.Claim.Epoch >= w.promised():"),
    rule("2: A witness does not save its promise", "record", "b = appendAny(b, updateClaim, w.claim.signed)", ""),
    rule("3: A process adopts its own log", "claim", "return !m.own().before(m.best.Position) && (m.open()", "return (m.open()"),
    rule("3: A tail needs no signature", "hear", " && a.madeTail(t)", ""),
    rule("4: A witness takes a lower epoch", "ward", "return m.Tail.Epoch >= w.promised() && ", "return "),
    rule("4: A witness takes a shorter log", "ward", "t.older(was.Position) || ", ""),
    rule("4: An abstainer gives receipts", "hear", "if r.Standing == Voting || p == &m.other {\n\t\t\tp.receipt = by", "if true {\n\t\t\tp.receipt = by\n\t\t\tp.receipt.standing = Voting"),
    rule("4: Entries that differ are kept", "tail", "ours.Epoch == theirs.Epoch && ours.Process == theirs.Process", "theirs.Epoch != 0"),
    rule("5: A grant counts at once", "lease", "if !o.exists() || m.own().before(o.holds) {", "if !o.exists() {"),
    rule("5: A lease is timed from its grant", "hear", "reply{now.Add(r.Sent - now.Mono),", "reply{now,"),
    rule("5: A leader holds despite a higher promise", "hear", "m.state.Leads() && r.Promised <= m.reign.epoch && r.Sent > m.reign.wonAt", "m.first"),
    rule("5: A start forgets the leases", "ward", "max(f.Since, f.Leased)", "longAgo"),
    rule("6: A process keeps its lease after a drop", "follow", "m.giveUpGrants()", ""),
    rule("7: An entry is shown before the leader's sync", "book", "return min(b.showable, b.synced.Seq)", "return b.showable"),
    rule("7: Leases are ignored", "round", "return at + leaseTime\n", "return longAgo\n"),
    rule("7: A receipt spares the leases of other processes", "round", "l.Process == r.reached ||", "r.reached != 0 ||"),
    rule("7: An adopted log waits for no leader", "round", "return at + leadTime", "return longAgo"),
    rule("7: A new entry waits as little as an adopted one", "round", " && r.seq == m.reign.base", ""),
    rule("7: A claim ignores another holder", "round", "return max(m.over(r, end), m.over(m.reign.fence, end))", "return m.over(r, end)"),
    rule("8: A process reads without a lease", "lease", "case s.Leased(now):", "case s.State.Answers():"),
    rule("8: A follower reads past what is pending", "lease", "return m.cfg.Log.Last(), nil", "return 0, nil"),
    rule("9: A leader reads past an adopted entry", "lease", " && m.state != Settling", ""),
    rule("9: A leader reads past what is pending for all of its lease", "lease", "s.led), leadTime)", "s.led), leaseTime)"),
    rule("10: A delete waits only for the lease", "drain", "return at + leaseTime + searchTime", "return at + leaseTime"),
    rule("10: One process speaks for another's searches", "drain", "l.Process != 0 && l.Process == t.spoke", "t.spoke != 0"),
    rule("10: A delete ignores another holder", "drain", ", m.over(t.fence, end)", ""),
    rule("10: A witness forgets a lease that has ended", "listed", "l.Age < leaseTime+searchTime", "l.Age < leaseTime"),
    rule("11: The floor rises with one copy", "lead", "both := min(m.shown, m.other.receipt.holds.Seq)", "both := m.shown"),
    rule("13: A witness never abstains", "ward", "case w.caughtUp && f.Votes", "case f.Votes"),
    rule("13: A witness catches up at once", "ward", "now >= f.Since+abstainTime", "now >= f.Since"),
    rule("13: A leader catches a witness up with no poll", "talk", "return p.ripeAt != 0 && !", "return p.ripeAt != 0 || false && !"),
    rule("13: A merge counts the witness itself", "merge", "heard := 0", "heard := 1"),
    rule("13: A merge takes no promise", "merge", "w.claim = m.Claim", ""),
    rule("13: A merge takes any entries", "ward", "w.merge.unchecked && !next.genuine()", "false"),
    rule("15: A change needs only the new setup", "quorum", "for _, s := range setups {", "for _, s := range setups[max(len(setups)-1, 0):] {"),
    rule("15: A claim goes by the process's own setups", "machine", "return m.best.Setups", "return m.inForce()"),
    rule("17: A write does not wait for the mirror's first receipt", "ticket", "case !m.terms.Paired:", "case false:"),
    rule("18: A leader forgets searches at a change", "drain", "until = m.drains.changedAt + searchTime", ""),
    rule("18: A witness forgets searches at a change", "ward", "w.leases.anyone = max(w.leases.anyone, now-leaseTime)", ""),
    rule("23: Witnesses hold any amount", "ticket", "case room < 0 &&", "case room < -Limit &&"),
    rule("25: Any mirror stands in for witnesses that were reset", "follow", "if m.wasLeased {", "if true {"),
    Fault("25: A claim outdates the operator's word", "membership/register/claim.go", "m.lossClaim = c.Epoch", "", (Tests("testing/sim", "TestStories/paired-closing"),)),
    Fault("14: A clone begins a register at once", "membership/witness/status.go", " && !w.outwaitsStandIn()", "", (Tests("testing/sim", "TestACloneOutwaitsANodeThatHasJustPaired"),)),
]
