//go:build !race

package socket

func beforeWrite() {}

func afterRead(int) {}
