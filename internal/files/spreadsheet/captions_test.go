package spreadsheet

import "testing"

func TestAFormatTellsItsHemisphereSignAndZone(t *testing.T) {
	for k, captions := range map[kind]map[string]string{
		number: {
			`0.0000"°W"`: "°W", `0\°\ \S`: "°S", `"W "0.00`: "°W", `0.00" deg West"`: "°West", `0.00"°O"`: "°O", `\-0.0000`: "shown negated", `0.00"°W";0.00"°E"`: "°W",
			`0.00"°N";0.00"°S"`: "", `[<0]0.00"°S";0.00"°N"`: "", `[<0]0.00"°E";0.00"°W"`: "°W", `0.0" m"`: "", `0.0"°C"`: "", `0.00E+00`: "", `0.0" s"`: "", `#,##0.00;[Red]\-#,##0.00`: "", `_-* #,##0.00_-`: "",
		},
		duration: {`[h]"°"mm"'"ss\"" S"`: "°S"},
		clock:    {`hh:mm "EST"`: "EST", `hh:mm "Uhr"`: "", `[$-409]h:mm\ AM/PM;@`: "", `h"時"mm"分"`: ""},
		moment:   {`yyyy-mm-dd"T"hh:mm:ss"+01:00"`: "+01:00", `yyyy-mm-dd\Thh:mm\Z`: "UTC"},
	} {
		for code, want := range captions {
			if got, _ := captionOf(sectionsOf(code, k), 1); got != want {
				t.Errorf("%s says %q, not %q", code, got, want)
			}
		}
	}
}

func TestAMinusInAFormatReachesTheCaption(t *testing.T) {
	for k, captions := range map[kind]map[string]string{
		number:   {`"−"0.00`: "shown negated"},
		duration: {`\-[h]"°"mm"'"ss`: "shown negated", `[Red]"–"[hh]"°"mm`: "shown negated"},
		moment:   {`yyyy-mm-dd"T"hh:mm:ss"-05:00"`: "-05:00"},
	} {
		for code, want := range captions {
			caption, _ := captionOf(sectionsOf(code, k), 1)
			var sheet Worksheet
			sheet.captions = map[int]map[string]int{0: {caption: 2}}
			if got := sheet.Caption(0, 1); got != want {
				t.Errorf("%s says %q, not %q", code, got, want)
			}
		}
	}
}
