# The length of an error

**Problem.** A query that lacked one of a model's 250 inputs got an error of 15 KB, which listed them all. gRPC sends an error's text in a trailer, and its libraries take 8 KiB of those. tritonclient showed the error as
`RESOURCE_EXHAUSTED`, which reads as overloaded, and a grpc-java channel failed 30 of 190 good queries beside it.

| option | outcome |
| --- | --- |
| shorten each message that lists or quotes something | Not built. The next message would be missed |
| cut the trailer after percent-encoding | Not built. It can split an escape or a character, and leaves REST, streams, spans and the Go client unbounded |
| **one function, `wire.ErrorText`, wherever a text leaves** | Built. It keeps 1,024 bytes, which is 3,072 in a trailer at worst, and makes them valid UTF-8, which a stream's `error_message` must be |

It drops the middle, since the kind of error comes first and the innermost cause last. A short text costs one pass over its bytes.
