# The endpoint of a damaged network could not be deleted

**Found by** a model reviewer, by reading.

**How it showed.** GET answered 200, and DELETE 404.

**Cause.** The scheduler found an endpoint through its network's name, both to check the deletion and to apply it.

**Fix.** Both now search the endpoints by name if that fails. A first attempt changed only `delete_endpoint`, and still gave 404.

**Test.** `DamagedConfigurationTest.DeletesTheEndpointOfADamagedNetwork`.
