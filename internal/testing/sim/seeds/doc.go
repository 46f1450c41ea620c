// Package seeds has only tests, which play random histories of each kind in the simulation.
// They take as long as all of package sim's, and `go test` allows each package ten minutes.
package seeds
