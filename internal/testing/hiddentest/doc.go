// Package hiddentest has the end-to-end tests of hidden and purged records.
package hiddentest
