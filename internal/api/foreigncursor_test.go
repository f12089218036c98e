package api

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/api/cursor"
)

func TestFeedCursorOfLargerClusterIsInvalidated(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	positions := slices.Repeat([][]byte{[]byte("0123456789")}, 1000)
	for clusterID, expected := range map[string]client.Code{"other": client.CursorInvalidated, f.config.ClusterID: client.RequestTooLarge} {
		list := cursor.List{ClusterID: []byte(clusterID)}
		text := string(list.Append(nil, cursor.Cursor{Positions: positions}))
		response, err := http.Get(fmt.Sprintf("http://%s/v1/events?limit=5&cursor=%s", f.address, text))
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		expectEqual(t, "the status over HTTP/1.1 is 410", expected == client.CursorInvalidated, response.StatusCode == http.StatusGone)

		store, err := client.New(client.Config{Endpoints: []string{"http://" + f.address}, Token: "token", DisableRouting: true})
		requireNoError(t, err)
		if _, err := store.GetEvents(t.Context(), client.ListOptions{Cursor: text}); !errors.Is(err, expected) {
			t.Errorf("the Go client returned %v, expected %v", err, expected)
		}
		store.Close()
	}
}

func TestForeignCursorIsInvalidatedWhicheverFieldExceedsTheLimit(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	list := cursor.List{ClusterID: []byte("other")}
	store, err := client.New(client.Config{Endpoints: []string{"http://" + f.address}, Token: strings.Repeat("t", 2000), DisableRouting: true})
	requireNoError(t, err)
	defer store.Close()
	text := list.Append(nil, cursor.Cursor{Positions: [][]byte{make([]byte, 5500)}})
	if _, err := store.GetEvents(t.Context(), client.ListOptions{Cursor: string(text)}); !errors.Is(err, client.CursorInvalidated) {
		t.Errorf("a cursor of %d bytes returned %v, expected cursor_invalidated", len(text), err)
	}
}
