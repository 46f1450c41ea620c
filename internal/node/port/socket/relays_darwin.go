package socket

import "net"

// Sender is the account at the other end of a connection, which this kernel does not name.
type Sender struct{}

// SenderOf returns that.
func SenderOf(net.Conn) Sender { return Sender{} }

// Relays reports false.
func (Sender) Relays() (bool, error) { return false, nil }

// RelaysVisitor reports false too.
func (Sender) RelaysVisitor() (bool, error) { return false, nil }
