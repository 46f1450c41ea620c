package sourcetest

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/xuri/excelize/v2"

	"tidewater/internal/testing/clustertest"
)

func TestASheetThatIsFilledToItsLastRowDoesNotShowItsEnd(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	endingIn := func(lastRow int) string {
		book, path := excelize.NewFile(), filepath.Join(a.dir, "log.xlsx")
		defer book.Close()
		sheet, err := book.NewStreamWriter("Sheet1")
		check(t, err)
		check(t, sheet.SetRow("A1", []any{"id", "date"}))
		for i := range 19 {
			check(t, sheet.SetRow(fmt.Sprint("A", lastRow-18+i), []any{fmt.Sprint("r", i), "2024-03-01"}))
		}
		check(t, sheet.Flush())
		check(t, book.SaveAs(path))
		return path
	}
	a.load(0, "", "--source", "log", a.file("log.csv", table(0, 20)))
	a.load(1, "--whole", "--source", "log", "--sync", endingIn(excelize.TotalRows))
	a.load(1, "--whole", "--source", "log", "--sync", endingIn(1<<16))
	a.holds("log", 20)
	a.load(0, "1 deleted", "--source", "log", "--sync", endingIn(1<<16+1))
}
