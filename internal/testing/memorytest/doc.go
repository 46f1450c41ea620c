// Package memorytest runs real nodes under a hard limit on memory. It has only tests.
package memorytest
