package spreadsheet

import "testing"

func TestAFormatKeepsItsHemisphereSignAndZone(t *testing.T) {
	for _, c := range []struct {
		code        string
		kind        kind
		value, want string
	}{
		{`0.0000"°W"`, number, "70.6", "70.6 W"}, {`0\°\ \S`, number, "33", "33 S"}, {`"W "0.00`, number, "70.6", "70.6 W"},
		{`0.00" deg West"`, number, "70.6", "70.6 West"}, {`0.00"°O"`, number, "7", "7 O"}, {`\-0.0000`, number, "70.6", "-70.6"},
		{`0.00"°N";0.00"°S"`, number, "-33.8", "33.8 S"}, {`0.00"°W";0.00"°E"`, number, "-7", "7 E"}, {`0.00"°W";0.00"°E"`, number, "7", "7 W"},
		{`[h]"°"mm"'"ss\"" S"`, duration, "33:51:36", "33:51:36 S"},
		{`hh:mm "EST"`, clock, "09:30:00", "09:30:00 EST"}, {`yyyy-mm-dd"T"hh:mm:ss"+01:00"`, moment, "2021-03-04 09:30:00", "2021-03-04 09:30:00 +01:00"},
		{`yyyy-mm-dd\Thh:mm\Z`, moment, "2021-03-04 09:30:00", "2021-03-04 09:30:00 UTC"},
		// These add nothing.
		{`0" W"`, number, "60", "60"}, {`0.0" m"`, number, "2.5", "2.5"}, {`0.0"°C"`, number, "-4", "-4"}, {`0.00E+00`, number, "1200", "1200"}, {`0.0" s"`, number, "2", "2"},
		{`#,##0.00;[Red]\-#,##0.00`, number, "-4", "-4"}, {`_-* #,##0.00_-;\(#,##0.00\);"-"`, number, "4", "4"}, {`#,##0.00;\(#,##0.00\)`, number, "-4", "-4"},
		{`hh:mm "Uhr"`, clock, "09:30:00", "09:30:00"}, {`[$-409]h:mm\ AM/PM;@`, clock, "09:30:00", "09:30:00"}, {`h"時"mm"分"`, clock, "09:30:00", "09:30:00"},
	} {
		if got := string(appendCaptioned([]byte("a,"+c.value), 2, captionsOf(c.code, c.kind))); got != "a,"+c.want {
			t.Errorf("%s under %s is %s, not %s", c.value, c.code, got, c.want)
		}
	}
}
