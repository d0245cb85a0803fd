# An abort after an early reply lost the data before it

## Problem

An application wrote 38 to 93 kB to a hidden service right after the proxy's reply, waited until the proxy's TCP had acknowledged all of it, and aborted.
In 27 of about 55 such streams the server got only 0.4 to 8 kB before the reset. Exits and endpoints deliver all of it. An independent checker found this; no test of the feature aborted so early.

## Cause

The proxy reports success for a hidden service before the service has confirmed the stream. The data path had one flag for both events.
So it took the abort for that of an application which has left before its reply, and expects nothing to be delivered.

## Fix

The client's end records the reply and the confirmation separately. After an early reply, a reset waits for the confirmation and for the data, and a repeated `Open` keeps its target.
Waiting only for the data is not enough, by reading the code: a far end that is still connecting drops what it has when the reset arrives.

`data_before_an_abort_arrives_although_the_stream_was_unconfirmed` got 0 of 100 bytes without the fix. The checker then reported no loss in 28 aborted streams.

## A related hang

For a second after a service had been stopped, its circuits stayed open for their resets, but nothing answered new streams on them.
Such a stream had had its reply and had sent data, so it waited for its instance for 15 minutes. The stopping service now refuses those streams.
And a stream that was never confirmed fails as soon as the gateways and stores show that the service is absent.
