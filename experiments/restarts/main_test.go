package main

import "testing"

// The other cases take minutes: run the command.
func TestQuickCases(t *testing.T) {
	for i, c := range tests[:quick] {
		if _, broke, trace := c.search(); broke != c.want {
			t.Errorf("case %d: %s, want %s: %v", i, broke, c.want, trace)
		}
	}
}
