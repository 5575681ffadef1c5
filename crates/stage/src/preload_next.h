/* Finding the function that one of the preloaded library's stands in front of. */

__attribute__((weak)) void *dlsym(void *handle, const char *name);
__attribute__((weak)) char *dlerror(void);

static void *find_next(const char *name) {
    void *found = dlsym ? dlsym((void *)-1, name) : 0;
    /* The program must not take this failure for one of its own. */
    if (!found && dlerror) dlerror();
    return found;
}

/* Defines `next_NAME`. It is found at the start, since `dlsym` takes a lock and may allocate. */
#define NEXT(type, name, ...)                                      \
    __attribute__((used)) static type (*next_##name)(__VA_ARGS__); \
    __attribute__((constructor)) static void find_##name(void) { next_##name = find_next(#name); }
