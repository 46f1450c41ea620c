package alonetest

import (
	"testing"

	"tidewater/internal/command"
	"tidewater/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m, command.Run) }
