# A node closed the connection of a client that read one large response for over 5 s

Found by an independent, model-run test of the clients. At 4.8 Mbit/s, `get` of 8 MiB failed in all five attempts.

**Cause.** The timeout of each message ran from the time at which it was queued. A pong had 5 s, and waited behind the large response.

**Fix.** Each RPC has one timer, for its oldest queued message. A client that stops reading loses its connection as soon as before.
Concurrent RPCs share the link, and each of their responses still has only its own timeout.

**Tests.** `TestTimeoutOfAMessageExcludesTheMessagesAheadOfIt`, `TestMessageBehindAReadMessageHasATimeout`.
