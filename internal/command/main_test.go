package command

import (
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m, Run) }
