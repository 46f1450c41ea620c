package main

import "testing"

func TestEachPlantedFaultIsFoundAndIsTheCause(t *testing.T) {
	for _, c := range planted {
		if _, trace := c.search(); trace == nil {
			t.Errorf("%s: not found", c.fault)
		}
		c.fault = ""
		if _, trace := c.search(); trace != nil {
			t.Errorf("%+v: %q", c, trace)
		}
	}
}
