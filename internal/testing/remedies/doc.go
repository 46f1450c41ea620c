// Package remedies tests, on real processes, what an operator does after losing shelves. It has only tests.
package remedies
