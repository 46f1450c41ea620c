# A typing error in the settings left the mirror without tokens

**Found by** the independent tester of the fixes to tokens (rights-5).

**How it showed.** After a `SIGHUP` with a broken `tidewater.toml`, the mirror waited for tokens even once the file was mended.

**Cause.** The node could not tell whether that was still its mirror, sent none, and noted them as shared.

**Fix.** It logs the error, and tries again each second.

**Cost.** None.

**Test.** `node.TestTokensAreSharedOnceUnreadableSettingsAreMended`.
