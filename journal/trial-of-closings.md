# Trial of closings, juries and notice

The findings are [an upgrade that stopped writes](bugs/an-upgrade-closed-a-running-member.md) and [a wait after forks](bugs/a-lift-waits-for-all-after-a-fork.md).
