# A coordinator's host name could block every enrolment

**Found by** a model that tested the front ends, before their release. With `--host peermoe.example.org` and 128 clinics, `join` and renewals failed.

**Cause.** The coordinator searched the whole ClientHello for the clinics' ALPN name `peermoe`, and so found it in the server name. A front end serves only clinics, and closed the connection.

**Fix.** The name is `peermoe/clinic`, which no server name can contain. It costs 7 bytes a handshake.

**Test.** `test_server_name_does_not_select_a_front_end` in `tests/transport/test_front_end.py`.
