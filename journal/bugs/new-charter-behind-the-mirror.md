# A new charter hid the writes that a mirror had taken alone

**Found by** reading, and confirmed on real processes.

**How it showed.** A node was stopped, and its mirror took a write. The node was started under a new charter while the mirror was away or dropped. It became ready without the write.

**Cause.** A node forgets a register whose setups were signed for another alliance. Only that register's witnesses would have told it that it was behind.
A mirror that was there counted as newer only by what it had noted as shown, which lags by a second.

**Fix.** Such data is opened only after the mirror has shown a log that is no higher, or after `accept-loss`. A higher one is copied. The mirror leaves its own log as it is until then.

**Test.** `TestANewCharterLosesNoWriteThatOnlyTheMirrorHas` in `cmd/tidewater`.
