// One thread sends bursts between two namespaces and reads them back: the kernel's time for each packet.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/udp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/epoll.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
static double now(void){struct timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
static int sock(const char*pid,const char*ip,struct sockaddr_in*a){char p[64];sprintf(p,"/proc/%s/ns/net",pid);setns(open(p,O_RDONLY),0);
 int s=socket(AF_INET,SOCK_DGRAM|SOCK_NONBLOCK,0),v=4<<20;*a=(struct sockaddr_in){AF_INET,0,{inet_addr(ip)}};bind(s,(void*)a,sizeof*a);socklen_t l=sizeof*a;getsockname(s,(void*)a,&l);
 setsockopt(s,SOL_SOCKET,SO_RCVBUF,&v,4);setsockopt(s,SOL_SOCKET,SO_SNDBUF,&v,4);v=1;setsockopt(s,SOL_UDP,UDP_GRO,&v,4);v=IP_PMTUDISC_DONT;setsockopt(s,0,IP_MTU_DISCOVER,&v,4);return s;}
int main(int c,char**v){int seg=atoi(v[3]),size=atoi(v[4]),B=8;struct sockaddr_in a,b;
 char*mem=mmap(0,64<<20,3,MAP_SHARED,({int f=memfd_create("x",0);ftruncate(f,64<<20);f;}),0);memset(mem,1,64<<20);char*in=mem+(32<<20),*heads=mem+(48<<20);
 const char*names[]={"copy","copy connected","splice 3 calls","splice 3 calls connected","splice 2 calls connected","splice batched connected","copy df","splice3 df","splice batched df", "copy+stamps+epoll"};
 for(int r=0;r<2;r++)for(int m=0;m<10;m++){ if(size<4096&&m>1&&m!=6&&m!=9)continue;
  int s=sock(v[1],"10.1.0.1",&a),d=sock(v[2],"10.1.0.2",&b),p[2],one=1,ep=-1;pipe2(p,O_NONBLOCK);fcntl(p[0],F_SETPIPE_SZ,1<<20);
  int conn=m==1||m==3||m==4||m==5||m==8;if(conn)connect(s,(void*)&b,sizeof b);if(size>=seg)setsockopt(s,SOL_UDP,UDP_SEGMENT,&seg,4);
  if(m>=6&&m<9){int x=IP_PMTUDISC_PROBE;setsockopt(s,0,IP_MTU_DISCOVER,&x,4);}
  if(m==9){setsockopt(d,SOL_SOCKET,SO_TIMESTAMPNS,&one,4);setsockopt(d,0,IP_PKTINFO,&one,4);setsockopt(d,SOL_SOCKET,SO_RXQ_OVFL,&one,4);ep=epoll_create(1);struct epoll_event e={EPOLLIN};epoll_ctl(ep,EPOLL_CTL_ADD,d,&e);}
  double ts=0,tr=0;long got=0,n=0,N=600;
  for(int i=0;i<N;i++){double t0=now();struct iovec iv[16];struct mmsghdr h[64]={0};
   for(int k=0;k<B;k++){iv[2*k]=(struct iovec){heads+256*k,231};iv[2*k+1]=(struct iovec){mem+k*65536,size};h[k].msg_hdr=(struct msghdr){conn?0:&b,conn?0:sizeof b,iv+2*k,2};}
   if(m<2||m==6||m==9)sendmmsg(s,h,B,0);
   else if(m<4||m==7)for(int k=0;k<B;k++){h[k].msg_hdr.msg_iovlen=1;sendmsg(s,&h[k].msg_hdr,MSG_MORE);vmsplice(p[1],iv+2*k+1,1,0);splice(p[0],0,s,0,size,0);}
   else if(m==4)for(int k=0;k<B;k++){vmsplice(p[1],iv+2*k,2,0);splice(p[0],0,s,0,size+231,0);}
   else{vmsplice(p[1],iv,2*B,0);for(int k=0;k<B;k++)splice(p[0],0,s,0,size+231,0);}
   double t1=now();struct iovec rv[64];char ctl[64][128];struct sockaddr_in from[64];
   for(;;){for(int k=0;k<16;k++){rv[k]=(struct iovec){in+k*65536,65536};h[k].msg_hdr=(struct msghdr){from+k,16,rv+k,1,ctl[k],128};}
    int q=recvmmsg(d,h,16,0,0);for(int k=0;k<q;k++)got+=h[k].msg_len,n++;if(q<16)break;}
   ts+=t1-t0;tr+=now()-t1;}
  if(r)printf("%-26s send %6.2f recv %6.2f us  arrived %.3f in %.1f\n",names[m],ts/N/B,tr/N/B,got/(double)N/B/(size+231),n/(double)N/B);
  close(s);close(d);close(p[0]);close(p[1]);close(ep);}}
