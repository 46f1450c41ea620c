package api

import "syscall"

// inspect returns the zero state, since macOS does not say when a stream's data arrived.
func inspect(syscall.Conn) socketState { return socketState{} }
