# Keys of an order were dropped

**Found by** the independent testers of meaning (meaning-3) and of the planner (planner-2).

**How it showed.** `--sort=-mag,-datetime` gave any ten records, as complete. `-properties.relevance` ranked by BM25.

**Cause.** A string in a body was taken for one property's name, which no record has. Unknown members, such as `order`, were ignored. A table of spellings had `-properties.relevance`.

**Fix.** A string is cut at commas as in a URL. A key that holds a direction or a second key is refused, unless `properties.` comes first.
So is an unknown or doubled member of `sortby`, `fields` or a JSON filter. The spelling is gone.

**Cost.** A client that ranks by `-properties.relevance`, which the manual never offered, must write `-relevance`.

**Tests.** `api.TestNoKeyOfAnOrderIsDropped`, `api.TestNoMemberOfABodyIsDropped`.
