# A stream's answers weren't as Triton's clients expect

**Found by** a review of the manual's claim that a client needs only a new address.

**How it showed.** Every error on a stream named the model `ranker`, no answer had `triton_final_response`, and `triton_grpc_error` was ignored.

**Cause.** A failed job forgot its model's name, and the other two had never been written.

**Fix.** An error names the request's model. Errors and real models' answers have the parameter. With the header, the first error ends the stream, but only after its accepted queries have been answered.

**Test.** `TestAStreamsErrorIsAsTritonsClientsExpectIt`.
