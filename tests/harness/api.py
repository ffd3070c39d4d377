"""An API client that checks every exchange against the server's OpenAPI document."""

import re
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlsplit

import jsonschema

from bench.api_calls import ApiConnection, ApiResponse
from harness.cluster import Cluster, Resource

OPENAPI_SCHEMA_PATH = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")


def to_strict_schema(value: Any, document: Resource) -> Any:
    """Convert an OpenAPI schema to a JSON Schema that also refuses undocumented fields."""
    if not isinstance(value, dict):
        return value
    if "$ref" in value:
        _, _, kind, name = value["$ref"].split("/")
        return to_strict_schema(document["components"][kind][name], document)
    schema = {key: to_strict_schema(member, document) for key, member in value.items()}
    if schema.pop("nullable", False):
        schema["type"] = [schema["type"], "null"]
    if "properties" in schema:
        schema["additionalProperties"] = False
    return schema


def list_operations(document: Resource) -> list[Resource]:
    """Return each operation, with its path and method added."""
    return [{**operation, "path": path, "method": method.upper()}
            for path, methods in document["paths"].items() for method, operation in methods.items()]


class CheckedConnection(ApiConnection):
    def __init__(self, cluster: Cluster, token: str = "", controller_index: int = 0) -> None:
        endpoint = cluster.run_json("cluster status")["api_endpoints"][controller_index]
        super().__init__(endpoint, cluster.credentials_directory, token)
        self.document: Resource = super().send_request("GET", "/v1/openapi.json").body

    def find_operation(self, method: str, path: str) -> Resource:
        [operation] = [
            operation for operation in list_operations(self.document)
            if operation["method"] == method
            and re.fullmatch(re.sub(r"{\w+}", "[^/]+", operation["path"]), urlsplit(path).path)]
        return operation

    def send_request(self, method: str, path: str, body: object = None,
                     headers: dict[str, str] | None = None) -> ApiResponse:
        response = super().send_request(method, path, body, headers)
        operation = to_strict_schema(self.find_operation(method, path), self.document)
        is_error = response.status >= 400
        description = operation["responses"]["default" if is_error else str(response.status)]
        assert all(name in response.headers for name in description.get("headers", ()))
        assert bool(response.content) == ("content" in description)
        if response.content:
            schema = description["content"][response.headers["Content-Type"]]["schema"]
            jsonschema.Draft4Validator(schema).validate(response.body)
        if not is_error:
            names = {parameter["name"] for parameter in operation["parameters"]}
            assert {*parse_qs(urlsplit(path).query), *(headers or ())} <= names
        if not is_error and body:
            schema = operation["requestBody"]["content"]["application/json"]["schema"]
            jsonschema.Draft4Validator(schema).validate(body)
        return response

    def call_api(self, method: str, path: str, body: object = None) -> Any:
        """Require success, and return the body of the response."""
        response = self.send_request(method, path, body)
        assert response.status < 300, f"{method} {path} failed: {response.body}"
        return response.body if response.content else None

    def list_items(self, path: str) -> list[Resource]:
        """Return the items of every page. path must have a query."""
        page = self.call_api("GET", path)
        items: list[Resource] = page["items"]
        while page["next_page_token"]:
            page = self.call_api("GET", f"{path}&page_token={page['next_page_token']}")
            items += page["items"]
        return items
