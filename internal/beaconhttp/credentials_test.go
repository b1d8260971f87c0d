package beaconhttp_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/exchange"
)

// Every credential contains secretMarker. longToken exceeds the length at which parsers truncate values.
const (
	secretMarker = "S3CR3T"
	longToken    = secretMarker +
		"0123456789abcdefghijklmnopqrstuvwxyz0123456789abcdefghijklmnopqrstuvwxyz0123456789abcdefghijklmnopqrstuvwxyz"
)

func newAuthenticatedClient(t *testing.T, handler http.HandlerFunc) testClient {
	rawURL := fmt.Sprintf("http://user%[1]s:password%[1]s@%[2]s/v2/path%%2F%[1]s/?key=query%%2B%[1]s",
		secretMarker, startServer(t, handler).Listener.Addr())
	return newClient(t, rawURL, http.Header{"x-api-key": {"Bearer " + longToken}}, beaconhttp.NewHTTPClient())
}

func TestCredentialsReachTheServer(t *testing.T) {
	client := newAuthenticatedClient(t, func(w http.ResponseWriter, r *http.Request) {
		user, password, _ := r.BasicAuth()
		if user != "userS3CR3T" || password != "passwordS3CR3T" || r.Header.Get("X-Api-Key") != "Bearer "+longToken {
			t.Errorf("headers = %v, expected basic authentication and the API key", r.Header)
		}
		w.Header().Set("Content-Type", r.Header.Get("Accept"))
		fmt.Fprint(w, map[string]string{
			"/v2/path%2FS3CR3T/eth/v1/node/syncing?key=query%2BS3CR3T":                          healthBody,
			"/v2/path%2FS3CR3T/eth/v1/events?key=query%2BS3CR3T&topics=chain_reorg&topics=head": messagesByTopic["head"],
		}[r.RequestURI])
	})
	executeRequest(t, client, exchange.Request{Kind: exchange.FetchHead, IsFallback: true})
	checkEvents(t, client, "server closed", openedEvent, headEvent)
}

func TestCredentialsNeverReachErrorsOrOtherHosts(t *testing.T) {
	otherHost := startServer(t, func(http.ResponseWriter, *http.Request) { t.Error("the redirect was followed") })
	serveBody := func(body string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", r.Header.Get("Accept"))
			fmt.Fprint(w, strings.ReplaceAll(body, "TOKEN", longToken))
		}
	}
	for name, handler := range map[string]http.HandlerFunc{
		"echoed request": func(w http.ResponseWriter, r *http.Request) {
			user, password, _ := r.BasicAuth()
			http.Error(w, fmt.Sprintln(user, password, r.Header["Authorization"], r.Header["X-Api-Key"], r.URL.Path,
				r.URL.Query()["key"], r.RequestURI), http.StatusUnauthorized)
		},
		"echo at the message limit": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, strings.Repeat(".", 396)+longToken, http.StatusForbidden)
		},
		"echo in a value":    serveBody(`{"dependent_root":"TOKEN","data":{"head_slot":"TOKEN","genesis_time":"TOKEN","SLOT_DURATION_MS":"TOKEN"}}`),
		"echo in a name":     serveBody(`{"TOKEN":!}`),
		"echo in an event":   serveBody("event: head\ndata: {\"slot\":\"TOKEN\"}\n\n"),
		"aborted connection": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"redirect": func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, otherHost.URL+r.RequestURI, http.StatusTemporaryRedirect)
		},
		"malformed redirect": func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Location", "%"+r.RequestURI)
			w.WriteHeader(http.StatusFound)
		},
	} {
		client := newAuthenticatedClient(t, handler)
		_, closed := followEvents(t.Context(), t, client)
		failures := []error{closed.Err}
		for _, request := range listRequests(t) {
			failures = append(failures, client.Execute(t.Context(), request, nil).Err)
		}
		for _, err := range failures {
			// dXNlclMz starts the Base64 form of the userinfo.
			if err == nil || strings.Contains(err.Error(), secretMarker[:4]) || strings.Contains(err.Error(), "dXNlclMz") {
				t.Errorf("%s: error = %v, expected one without credentials", name, err)
			}
		}
	}
}

func TestRedactionKeepsTheRestOfTheMessage(t *testing.T) {
	server := startServer(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "unknown: bob, qwerty, Ym9iOnF3ZXJ0eQ==, path/one, path%2Fone, x+y, x%2By, 12345678, zz9, 777",
			http.StatusUnauthorized)
	})
	headers := http.Header{"X-Key": {"1234567890"}, "Proxy-Authorization": {"Basic eno5Ojc3Nw=="}}
	client := newClient(t, fmt.Sprintf("http://bob:qwerty@%s/path%%2Fone?key=x%%2By", server.Listener.Addr()), headers,
		beaconhttp.NewHTTPClient())
	expected := `/eth/v1/node/syncing: HTTP 401: "unknown: ` + strings.Repeat("[redacted], ", 9) + `[redacted]"`
	checkFailure(t, client.Execute(t.Context(), exchange.Request{Kind: exchange.FetchHead, IsFallback: true}, nil), 401,
		expected)
}

func TestShortQueryValueIsNotRedacted(t *testing.T) {
	server := startServer(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "v1 has no epoch 100", http.StatusBadRequest)
	})
	client := newClient(t, server.URL+"/v1?g=0", nil, beaconhttp.NewHTTPClient())
	checkFailure(t, client.Execute(t.Context(), exchange.Request{Kind: exchange.FetchHead}, nil), 400,
		"v1 has no epoch 100")
}
