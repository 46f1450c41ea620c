// Package findtest has the end-to-end tests of photographs, suggestions and records with no position.
package findtest
