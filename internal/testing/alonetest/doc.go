// Package alonetest has the end-to-end tests of a node that is cut off from its witnesses.
package alonetest
