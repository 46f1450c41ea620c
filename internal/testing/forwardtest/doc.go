// Package forwardtest runs `tidewater forward` over a poor line, among kills and restores. It has only tests.
package forwardtest
