package apart

import "net/netip"

// bind does nothing, since macOS has only one loopback address.
func bind(int, netip.Addr) error { return nil }
