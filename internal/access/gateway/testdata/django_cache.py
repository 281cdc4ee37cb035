"""Drives the gateway on the port in argv[1] with Django's cache: django-redis, and from Django 4 its own backend."""
import sys

import django
from django.conf import settings
from django.core.cache import caches

backends = {"default": "django_redis.cache.RedisCache"}
if django.VERSION >= (4,):
    backends["built-in"] = "django.core.cache.backends.redis.RedisCache"
settings.configure(CACHES={
    name: {
        "BACKEND": backend,
        "LOCATION": f"redis://127.0.0.1:{sys.argv[1]}",
        "KEY_FUNCTION": lambda key, prefix, version: key,  # Keeps the keys in different ranges.
    }
    for name, backend in backends.items()
})

for name in backends:
    cache = caches[name]
    for round_number in range(10):
        pages = {f"{prefix}:django:{index}": [round_number, index] for prefix in ("c", "order") for index in range(50)}
        cache.set_many(pages, timeout=3600)
        assert cache.get_many(list(pages)) == pages
    assert cache.add("c:django:hits", 1) and cache.incr("c:django:hits", 2) == 3 and cache.touch("c:django:hits", 3600)
    cache.delete_many([*pages, "c:django:hits"])
    assert cache.get_many(list(pages)) == {}
