// Package recipes has only tests. Each follows a recipe of the manual on a paired archive, while a client writes and deletes at
// both of its addresses, and then judges what that client was told.
package recipes
