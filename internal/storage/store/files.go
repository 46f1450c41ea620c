package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"tidewater/internal/base/vfs"
)

// Every file but the catalogue has a number of its own.
const (
	catalogueName = "catalogue"
	logSuffix     = ".log"
	segmentSuffix = ".seg"
	deletedSuffix = ".del"
	// shippedSuffix is that of a segment from the node while a mirror writes it.
	shippedSuffix = ".shipped"
	stagedSuffix  = ".staged" // see stage.go
)

// AsidePrefix begins the name of a file that was given up or replaced, and is kept only for the operator.
const AsidePrefix = "damaged-"

func fileName(number uint64, suffix string) string { return fmt.Sprintf("%08d%s", number, suffix) }

// fileNumber returns zero for a name that is not one of the store's numbered files.
func fileNumber(name string) uint64 {
	digits, _, _ := strings.Cut(name, ".")
	number, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return 0
	}
	return number
}

// mustExist turns the absence of a file that the store needs into damage.
func mustExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", vfs.ErrCorrupt, err)
	}
	return err
}
