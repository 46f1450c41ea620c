// Command versions encodes and applies the changes of outlines that tidebench requests writes with ../trace.patch, and prints their mean size.
//
//	go run ./format/versions FILE.parts
package main

import (
	"encoding/gob"
	"fmt"
	"log"
	"os"

	"tidewater/experiments/format/version"
	"tidewater/internal/summary/cells"
	"tidewater/internal/transport/wire"
)

func main() {
	if err := run(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func run(name string) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	var owners map[int][]map[wire.Tag][]byte // the parts that each version changed; the first has all
	if err := gob.NewDecoder(file).Decode(&owners); err != nil {
		return err
	}
	for _, unit := range [...]int{0, cells.Size} {
		count, size := 0, 0
		for _, versions := range owners {
			var held version.Parts
			for i, changed := range versions {
				next := held
				for tag, part := range changed {
					next = next.With(tag, part)
				}
				delta := next.AppendDelta(nil, held, unit)
				if held, err = held.Apply(delta, &version.Head{Parts: next.Digest()}); err != nil {
					return err
				}
				count, size = count+min(i, 1), size+min(i, 1)*len(delta)
			}
		}
		fmt.Printf("Edits by items of %d bytes: %d versions, of %.1f bytes each\n", unit, count, float64(size)/float64(count))
	}
	return nil
}
