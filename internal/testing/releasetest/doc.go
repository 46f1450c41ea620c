// Package releasetest opens and restores the folders that each release wrote. It has only tests.
package releasetest
