package datafile

import (
	"testing"

	"tidewater/internal/files/remote"
)

func TestAPageThatCallsItselfIncompleteIsRemembered(t *testing.T) {
	for page, whole := range map[string]bool{
		`{"incomplete_results":true}`: false, `{"meta":{"partial":true}}`: false,
		`{"incomplete_results":false}`: true, `{"properties":{"partial":true}}`: true,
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
	var im File
	if im.Fetched = (remote.Fetched{Pages: 1, Continued: true}); im.partByHeaders(1) == nil {
		t.Error("it passes for whole")
	}
	if im.Fetched = (remote.Fetched{Pages: 2, Total: 4, Continued: true}); im.partByHeaders(4) != nil {
		t.Error("all the rows of a total do not pass for whole")
	}
}

func TestAMemberThatOnlyAMiddlePageHasIsDoubted(t *testing.T) {
	for pages, whole := range map[[3]string]bool{
		{`{}`, `{"truncated":true}`, `{}`}: false, {`{"truncated":false}`, `{"truncated":true}`, `{}`}: false, {`{"maker":"a"}`, `{"maker":"a","message":"rate limit"}`, `{}`}: false,
		{`{"truncated":true}`, `{"truncated":true}`, `{}`}: true, {`{"weiter":"b"}`, `{"weiter":"c","vorher":"a"}`, `{"vorher":"b"}`}: true,
		{`{}`, `{"message":""}`, `{}`}: true, {`{}`, `{"message":"slow"}`, `{"numberMatched":3}`}: true,
	} {
		var c claims
		for _, members := range pages {
			c.add(&envelope{members, 1})
		}
		if err := c.partial(nil); (err == nil) != whole {
			t.Errorf("%s gave %v", pages, err)
		}
	}
}
