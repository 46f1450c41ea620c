# A copied link to a private node's map gave "No answer"

**Found by** using the map at a node 80 ms away.

**How it showed.** After the right token, the page said "You have been signed in since this page was opened", in five tries of six.

**Cause.** The page learned who its reader was from `/readyz`. A browser sends a password unasked only under the folder that asked for it, here `/map/`, and `/readyz` never asks.

**Fix.** It learns that from a request which needs the token at a private node.

The page also had no way to sign out, since browsers keep a password until they close. One forgets it only for another of the same realm, so `/sign-out` accepts a dummy from the page. That was tried in Chromium alone.

**Test.** "a copied link opens at a private node that is 80 ms away", in `.ci/map`. Its three tries all fail on 0.5.0.
