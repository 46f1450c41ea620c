# Records that break a client

**Status: current.**

One accepted record could make pystac-client fail on every page that held it, at any node. Refusing such records is not enough, since archives hold some already.

| where to mend a stored record | why not, or its cost |
| --- | --- |
| Rewrite it on disk | Changes acknowledged data, and a page can hold it before the rewrite has come round. Not built. |
| Leave it out of pages | A complete answer would lack a match. Not built. |
| **As it is served** | 0.4 µs for a record of 300 bytes, and 10 µs for a STAC Item of 2.3 KB with assets, on a loaded machine. Parsing those takes 5 and 9 to 30. |

One list of flaws serves both ends: each has the message that refuses a new record, and the edit that mends a stored one. So what is served can always be written back.

The list began with the reported cases, and grew by reading pystac's `from_dict`: a link without `rel`, an `href` that its URL parser rejects, `stac_extensions` that
is no list of strings, and the year 0 with an offset. Feeding the real clients what we still accepted found one more. We believed that 64 levels of nesting kept a page
readable, and GDAL failed on it. The limit for new records is now 28, which `.ci/clients` shows it can read.

Relative hrefs are resolved when a record is written, because the node then drops the `self` link that was their base. A record that is read and written back carries
the node's own `self` link, which must not become a base, so that is recognised by its shape. `net/url` was not used for the whole: it escapes a space, which changes a bucket's key.

GDAL's `-where "count = 1"` became our `count` option because it takes every parameter of the items operation in the OpenAPI document for a property that we filter on.
Renaming options would break the contract. Listing them under the path means the same in OpenAPI, and GDAL does not look there. It still sends a comparison of
any date property as `datetime`, which a server cannot tell from a real one.
