package client_test

import (
	"context"
	"encoding/json"
	"log"
	"os"

	"github.com/forestamp/forestamp/client"
)

// A transaction that is stored with its ID can be committed again after a crash of the caller.
func ExampleClient_NewRequestID() {
	c, err := client.New(client.Options{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	deposit := client.NewTxn().Add("{alice}/balance", 100)
	if deposit.ID, err = c.NewRequestID(context.Background()); err != nil {
		log.Fatal(err)
	}
	// A real program writes to durable storage, and at its start commits what it finds there.
	if err := json.NewEncoder(os.Stdout).Encode(deposit); err != nil {
		log.Fatal(err)
	}
	if _, err := c.Commit(context.Background(), deposit); err != nil {
		log.Fatal(err)
	}
}
