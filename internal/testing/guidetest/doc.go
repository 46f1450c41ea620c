// Package guidetest runs the commands of the manual's guides as they are written. It has only tests.
package guidetest
