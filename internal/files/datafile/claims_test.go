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

func TestKnownWordsOfAMiddlePageThatAreForgotten(t *testing.T) {
	for _, page := range []string{`{"truncated":true}`, `{"message":"rate limit"}`} {
		var c claims
		for _, members := range []string{`{}`, page, `{}`} {
			c.add(&envelope{members, 1})
		}
		if c.partial(nil) != nil || c.strange != "" {
			t.Errorf("%s: this known bug no longer shows, so make it an ordinary test", page)
		}
	}
}
