package mirror

import "net"

// uploadOf knows nothing, since the kernel does not say when the last acknowledgement came.
func uploadOf(net.Conn) upload { return upload{} }
