package importer

import (
	"testing"

	"tidewater/internal/files/remote"
)

func TestAPageThatCallsItselfIncompleteIsRemembered(t *testing.T) {
	for page, whole := range map[string]bool{
		`{"incomplete_results":true}`: false, `{"meta":{"partial":true}}`: false,
		`{"incomplete_results":false}`: true, `{"truncated":true}`: true, `{"properties":{"partial":true}}`: true,
	} {
		var c claims
		for _, members := range []string{`{}`, page, `{}`} {
			c.add(&envelope{members, 1})
		}
		if err := c.partial(nil); (err == nil) != whole {
			t.Errorf("%s gave %v", page, err)
		}
	}
}

func TestAReadWhoseHeadersNameALaterPageIsAPart(t *testing.T) {
	var im Import
	if im.Fetched = (remote.Fetched{Pages: 1, Continued: true}); im.partByHeaders(1) == nil {
		t.Error("it passes for whole")
	}
}
