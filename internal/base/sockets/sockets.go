// Package sockets is where the program opens its sockets, so that a test can give it a network of its own.
package sockets

import (
	"context"
	"net"
)

// Network opens sockets. The options of a net.ListenConfig or a net.Dialer are wishes, which only the system's must grant.
type Network interface {
	Listen(options *net.ListenConfig, addr string) (net.Listener, error)
	Dial(ctx context.Context, options *net.Dialer, addr string) (net.Conn, error)
	ListenUDP(addr *net.UDPAddr) (*net.UDPConn, error)
}

var network Network = system{}

// Use replaces the system's network for the whole process. It must come before any socket is opened.
func Use(other Network) { network = other }

// Listen opens a TCP port with Go's default options.
func Listen(addr string) (net.Listener, error) { return ListenWith(new(net.ListenConfig), addr) }

// ListenWith opens a TCP port.
func ListenWith(options *net.ListenConfig, addr string) (net.Listener, error) {
	return network.Listen(options, addr)
}

// Dial makes a TCP connection.
func Dial(ctx context.Context, options *net.Dialer, addr string) (net.Conn, error) {
	return network.Dial(ctx, options, addr)
}

// ListenUDP opens a UDP port.
func ListenUDP(addr *net.UDPAddr) (*net.UDPConn, error) { return network.ListenUDP(addr) }

type system struct{}

func (system) Listen(options *net.ListenConfig, addr string) (net.Listener, error) {
	return options.Listen(context.Background(), "tcp", addr)
}

func (system) Dial(ctx context.Context, options *net.Dialer, addr string) (net.Conn, error) {
	return options.DialContext(ctx, "tcp", addr)
}

func (system) ListenUDP(addr *net.UDPAddr) (*net.UDPConn, error) { return net.ListenUDP("udp", addr) }
