package answer

import ()
