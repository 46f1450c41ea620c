# The map page

**Status: current.**

This entry was written afterwards, from the code and its three commits (9b16e79, ceb4fb6, 90839b3). They record no rival that
was built or timed, so it gives the choices and their stated reasons, and no comparison.

## The problem

An analyst with only a browser must be able to search, and must not take a partial answer for a whole one. The page is served
by every node, so it has to work with no internet and cost an idle node nothing. It shows text that other archives wrote.

## The choices

| choice | reason | price |
| --- | --- | --- |
| Plain longitude and latitude | The nodes test edges that are straight in those, so what is drawn is what is tested, and the poles show. | High latitudes are stretched. |
| Land painted on canvas tiles from an embedded coastline | No tile server is needed. | At 1:10 million a record on a beach may seem inland. The atlas is spherical, so its rings are unwrapped at the antimeridian and closed round the pole. |
| Two coastlines | The fine one is about five times the download, so it waits for zoom 5. | Both are in the program. |
| Built assets are committed | `go install` needs no Node.js. | They can go stale. `.ci/map` rebuilds them and compares contents, since versions of zlib compress differently. |
| Assets are embedded as gzip and streamed | No heap and no work at start. The `ETag` is the file's own gzip trailer. | A client that takes no gzip costs a decompression. |
| The page asks with `min_coverage` 0, and marks what is missing | A refusal would show nothing. The banner stays on later pages, since paging may have passed over records. | It differs from the API's default. |
| The address is the state | A link repeats the search and the page. | A cursor only goes forward, so earlier ones are kept in the browser's history. |
| All text goes through one function that makes text nodes, under a policy that allows only the node's own files | A record cannot inject markup. Leaflet reads a tooltip's string as HTML, so it is given an element. | |
| Plain words are quoted before they are sent | To the API, words side by side are a phrase. | `plainWords` repeats `client.PlainWords` in TypeScript. One scenario pins its output. |

## Sizes and speed

| committed file | bytes | as gzip |
| --- | --: | --: |
| script, with Leaflet and topojson-client | 176,924 | 54,685 |
| styles | 19,730 | 5,279 |
| coastline, 1:50 million | 545,534 | 168,609 |
| coastline, 1:10 million | 3,086,715 | 771,205 |

The only timings are those in [docs/map.md](../docs/map.md#speed), taken on an overloaded machine.

## How it is checked

Scenarios run in Chromium against six real nodes, and pause and kill some. Each also fails on a script error, a breach of the
content policy, or a request to another host. No other browser is tested.
