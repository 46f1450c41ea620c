# A request that said `dry_run` wrote and deleted

**Found by** the independent tester who followed up leads (leads-10, leads-20).

**How it showed.** `/delete?dry_run=true` deleted, and `/import?dry_run` imported. A FeatureCollection with `features` twice got a 201, and one list was lost.

**Cause.** Only `/import` looked at its URL, through a parser that drops what it cannot read. Bodies were read by parsers that take one of two members with the same name, or stop after one value.

**Fix.** `forWriter` checks the URL of every write against the flags that its route names, and `POST /roster` takes none. The body of a FeatureCollection,
`/list` or `/delete` must be one object with each member once. Anything else is a 400.

**Cost.** A client that adds a parameter of its own to a write now gets a 400.

**Test.** `api.TestAWriteWithAParameterThatWouldBeDroppedChangesNothing`, `api.TestABodyThatSaysOneThingTwiceIsRefused`.
