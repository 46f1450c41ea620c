# The entry that closed a lost register met the token of a lost write

**Found by** seed 700004800 of `TestMixed`, once every seed that ever failed was played in every kind.

**How it showed.** Both disks went back to before write 7, which was from before the pairing. After `accept-loss` the node said that it held write 7, so a search after that token would be complete without it.

**Cause.** The node closes the register that it gives up with an entry, which took number 7. Its next era began only after that, so the former era seemed to reach 7.

**Fix.** At both machines, a register's entry counts as no write of an era. An era may still start from one.

**Cost.** None.

**Test.** `sim.TestTheTokenOfALostWriteIsNotMetByARegistersEntry`. The mirror's side has no test of its own.
