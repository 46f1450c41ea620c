// Package memorytest runs real nodes under a limit on memory that the kernel enforces. It has only tests.
package memorytest
