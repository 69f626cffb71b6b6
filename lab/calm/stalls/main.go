// Stalls prints the stalls of the cores that it may use, for tests that aren't written in Go. See calm.Watch for its lines.
package main

import (
	"log"
	"os"

	"larkspur/lab/calm"
)

func main() {
	if err := calm.Watch(os.Stdout); err != nil {
		log.Fatal(err)
	}
}
