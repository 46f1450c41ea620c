// Package meaningtest checks on real processes that values keep their meaning in orders, schemas and exports.
package meaningtest
