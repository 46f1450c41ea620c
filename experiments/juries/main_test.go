package main

import "testing"

func TestTheSmallCaseIsSafeAndEachOfItsFaultsIsFound(t *testing.T) {
	for _, m := range append([]model{small}, planted...) {
		if m.name != small.name {
			continue
		}
		if _, trace := m.search(); (trace != nil) != (m.fault != "") {
			t.Errorf("with the fault %q the trace is %q", m.fault, trace)
		}
	}
}
