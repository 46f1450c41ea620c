package api

import (
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/schema"
	"tidewater/internal/node/config"
)

func lineOf(p wire.Path, relay string) schema.Line {
	return schema.Line{OutboundOnly: p.OutboundOnly, Relay: relay, UplinkMbit: math.Round(float64(p.Rate)/config.Mbit*100) / 100, UplinkUsed: float64(p.Used) / 100, Halting: p.Halting}
}
