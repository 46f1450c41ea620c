// Command tidewater runs and uses a node of a federated search network.
package main

import "tidewater/internal/command"

func main() { command.Main() }
