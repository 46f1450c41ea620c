package socket

import "net"

// Relays reports false, since the kernel does not say who owns the other end.
func Relays(net.Conn) bool { return false }

// RelaysVisitor reports false too.
func RelaysVisitor(net.Conn) bool { return false }
