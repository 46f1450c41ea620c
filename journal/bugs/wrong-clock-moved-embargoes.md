# One wrong clock ended an embargo, or brought one back

**Found by** the independent tester of disks and clocks (disks-3, 4), and known as K133.

**How it showed.** A clock two years ahead published a record for good. One behind hid a public record. A slow planner, or one of 0.3.0, ruled out a stopped archive whose embargo had ended.

**Cause.** Each write set the archive's clock to its machine's, and nothing corrected it. Planners and answerers went by their own clocks too. Release 0.3.0 does not read a manifest's embargoes.

**Fix.** `Gossip.Today` bounds the time by the neighbours' clocks. The archive's clock moves forward to the earliest bound, and back only if it is past the latest. Planners and answerers go by the latest. A manifest in the form of 0.3.0 matches anything while an embargo runs.

**Cost.** A member that has heard no neighbour since its start ends no embargo. With one neighbour, a wrong clock at either can make an archive with embargoes missing. Beside a member of 0.3.0, every search asks such archives.

**Test.** Those in `sim/rights_test.go`, and `manifest.TestAPlannerOfTheEarlierReleaseRulesOutNoArchiveWithAnEmbargo`.
