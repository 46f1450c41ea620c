# A listing of a damaged page was a 500

**Found by** the independent tester of storage, beside its numbered finds.

**How it showed.** `/list` and `/import?dry_run=true` answered 500 where they read a damaged page. Damage is promised to give 503, which `import` and `delete` retry.

**Cause.** Those handlers returned the store's error as it was, and any unknown error was a 500.

**Fix.** The one place that words errors gives 503 for damage, whatever the request.

**Cost.** None.

**Test.** `api.TestDamageIsUnavailabilityForEveryRequest`.
