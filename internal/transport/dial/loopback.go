package dial

import "net"

// IsLoopback reports whether only this machine can reach the HOST:PORT addr.
func IsLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
