// Package sourcetest checks, on real processes, that imports, syncs and followed sources lose no row.
package sourcetest
