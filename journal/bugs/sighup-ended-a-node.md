# SIGHUP ended a node whose new settings were unfit

**Found by** the independent testers of the clients (http-10) and of the operator's tools (hosts-7).

**How it showed.** One edit named another mirror, and set `base_url` before there were tokens. At SIGHUP the node exited.

**Cause.** The node stopped for its restart before it had checked the whole new configuration.

**Fix.** It loads that first, and goes on with the old one if it is unfit.

**Cost.** None.

**Test.** `TestUnfitSettingsWithAnotherMirrorDoNotEndANode`.
